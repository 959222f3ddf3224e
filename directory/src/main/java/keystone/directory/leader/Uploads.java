package keystone.directory.leader;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import keystone.model.io.ByteReader;
import keystone.wire.directory.SessionCommand;
import keystone.wire.directory.SessionWork;
import org.jspecify.annotations.Nullable;

/** What this leader has of one session's large commands. Only a later tick's work uses it (W17). */
final class Uploads {
  private final NavigableMap<Long, ByteArrayOutputStream> byNumber = new TreeMap<>();

  /** Returns false if something before the piece is missing. */
  boolean add(SessionCommand.Piece piece) {
    ByteArrayOutputStream held =
        byNumber.computeIfAbsent(piece.number(), _ -> new ByteArrayOutputStream());
    int known = held.size() - piece.offset();
    if (known >= 0 && known < piece.bytes().length) {
      held.write(piece.bytes(), known, piece.bytes().length - known);
    }
    return known >= 0;
  }

  /** The work with each uploaded command in its place, or null if one is not all here. */
  @Nullable SessionWork complete(SessionWork work) {
    byNumber.headMap(work.firstCommand()).clear();
    List<SessionCommand> commands = new ArrayList<>(work.commands());
    for (int i = 0; i < commands.size(); i++) {
      if (commands.get(i) instanceof SessionCommand.Uploaded(int sizeBytes)) {
        ByteArrayOutputStream held = byNumber.get(work.firstCommand() + i);
        if (held == null || held.size() != sizeBytes) {
          return null;
        }
        ByteReader in = new ByteReader(held.toByteArray());
        in.readLevel("an uploaded command");
        commands.set(i, SessionCommand.read(in));
      }
    }
    return new SessionWork(work.commits(), work.finished(), work.firstCommand(), commands);
  }
}
