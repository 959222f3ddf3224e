package keystone.proxy.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import keystone.model.io.Level;
import keystone.runtime.Fiber;
import keystone.wire.directory.KnownProxy;

/** Asks the cluster's other proxies. Any thread may call. */
public record OtherProxies(DirectoryHub hub) {
  /** The answers are made on fibers. Call it at home, or before that has work. */
  public void answerWith(UnaryOperator<byte[]> answers) {
    hub.session()
        .post()
        .answerWith(question -> Fiber.submit(hub.home(), () -> answers.apply(question)));
  }

  /** Call it once, at home or before that has work. */
  public Absences watchAbsences(Runnable onLateReturn) {
    Absences absences = new Absences(hub::isLeaving, onLateReturn);
    hub.session()
        .tellOfVersions((version, askedAtNanos) ->
            absences.follow(version, askedAtNanos, hub.home().nowNanos()));
    return absences;
  }

  /** This proxy's own, for its answers. */
  public FailedBuilds failedBuilds() {
    return hub.failedBuilds();
  }

  /** Whether all of them support a level, and know its questions. */
  public boolean have(Level level) {
    return hub.latestImage().has(level);
  }

  /** Empty until the directory has listed this proxy. */
  public String ownAddress() {
    return hub.latestImage().knownProxies().stream()
        .filter(proxy -> proxy.session() == hub.sessionId())
        .map(proxy -> proxy.address().toString())
        .findAny()
        .orElse("");
  }

  /** The answer fails as unavailable if it does not come soon. */
  public CompletableFuture<byte[]> ask(KnownProxy proxy, byte[] question) {
    return CompletableFuture.completedFuture(proxy)
        .thenComposeAsync(other -> hub.session().post().ask(other, question), hub.home());
  }
}
