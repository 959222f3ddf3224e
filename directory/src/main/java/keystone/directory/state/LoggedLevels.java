package keystone.directory.state;

import java.util.List;
import java.util.stream.Stream;
import keystone.model.io.Level;
import keystone.model.io.Levels;
import keystone.wire.directory.KnownProxy;
import keystone.wire.directory.NodeInfo;
import keystone.wire.directory.ProcessLevels;

/** The logged processes that must support a format level before it is made active (V4). */
final class LoggedLevels {
  private LoggedLevels() {}

  /** A node that is down may come back, unless it has been retired. */
  static List<ProcessLevels> of(List<NodeInfo> nodes, SessionTable sessions) {
    return Stream.concat(
            nodes.stream()
                .filter(node -> node.alive() || !node.draining())
                .map(node -> new ProcessLevels("the node " + node.name(), node.levels())),
            sessions.current().stream().filter(Session::isLive).map(LoggedLevels::of))
        .toList();
  }

  /** Whether a proxy is live whose build is from before a level. */
  static boolean hasProxyBefore(Level level, SessionTable sessions) {
    return sessions.current().stream()
        .anyMatch(
            each -> each.isLive() && each.asProxy() != null && !level.isIn(each.levels().newest()));
  }

  private static ProcessLevels of(Session session) {
    KnownProxy proxy = session.asProxy();
    Levels levels = session.levels();
    return new ProcessLevels(
        proxy == null
            ? "the command of session " + session.id()
            : "the proxy at " + proxy.address(),
        levels);
  }
}
