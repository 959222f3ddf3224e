package keystone.directory;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import keystone.wire.Address;

/**
 * How one member runs.
 *
 * @param members where every member is reached, in the same order for all of them
 * @param position this member's place in that list
 * @param listen what it binds, for clients and members alike
 * @param threads loops in all. One is cheapest, until there are hundreds of clients
 */
public record DirectorySettings(
    Path folder,
    Address listen,
    List<Address> members,
    int position,
    ClusterShape shape,
    int snapshotSeconds,
    int threads) {
  public static final int SNAPSHOT_SECONDS = 10;
  private static final int MAX_THREADS = 64;

  public DirectorySettings {
    if (threads < 1 || threads > MAX_THREADS) {
      throw new IllegalArgumentException(
          "a member takes 1 to " + MAX_THREADS + " threads, not " + threads);
    }
    if (Set.copyOf(members).size() != members.size()) {
      throw new IllegalArgumentException("the directory's members repeat an address: " + members);
    }
    if (position < 0 || position >= members.size()) {
      throw new IllegalArgumentException(
          "this member's address is not among the members " + members);
    }
  }

  /** A member that listens at its own address in the list. */
  public DirectorySettings(Path folder, Address listen, List<Address> members, ClusterShape shape) {
    this(folder, listen, members, members.indexOf(listen), shape, SNAPSHOT_SECONDS, 1);
  }

  /** Clients may know a member by any name, so it turns down only those of the other members. */
  boolean answersTo(Address dialled) {
    return !members.contains(dialled) || members.get(position).equals(dialled);
  }
}
