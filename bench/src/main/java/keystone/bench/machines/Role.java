package keystone.bench.machines;

import java.util.List;
import java.util.Locale;

/** What a machine is for. It may have several roles, since each has ports of its own. */
enum Role {
  BLOB,
  DIRECTORY,
  STORAGE,
  PROXY,
  LOAD;

  static final List<Role> SERVERS = List.of(BLOB, DIRECTORY, STORAGE, PROXY);

  /** For a server, this is its subcommand too. */
  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
