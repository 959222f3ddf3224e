package keystone.cli.local;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import keystone.blob.s3.S3Settings;
import keystone.wire.Address;

/**
 * The saved settings of a local cluster.
 *
 * @param foundingNodes how many storage nodes the first placement waits for
 * @param tuning values of {@link Tuning}'s flags, by flag
 * @param members by role, and then by age
 */
record Layout(
    int format,
    int partitions,
    int foundingNodes,
    Map<String, String> tuning,
    List<Member> members) {
  static final int FORMAT = 1;
  static final int REPLICAS = 3;

  /** A new cluster with one proxy, on ports that are free now. */
  static Layout found(int partitions, int nodes, int boltPort, Ports ports) {
    List<Integer> proxyPorts = new ArrayList<>(List.of(boltPort));
    proxyPorts.addAll(ports.pick(Role.PROXY.portCount - 1, port -> port == boltPort));
    return new Layout(FORMAT, partitions, nodes, Map.of(), List.of())
        .plus(Role.PROXY, proxyPorts)
        .grown(Role.DIRECTORY, REPLICAS, ports)
        .grown(Role.STORAGE, nodes, ports)
        .grown(Role.BLOB, 1, ports);
  }

  /** Adds members, on ports that are free now, until so many have the role. */
  Layout grown(Role role, int count, Ports ports) {
    return withRole(role).size() >= count
        ? this
        : plus(role, ports.pick(role.portCount, this::uses)).grown(role, count, ports);
  }

  List<Member> withRole(Role role) {
    return members.stream().filter(member -> member.role() == role).toList();
  }

  List<Address> addresses(Role role) {
    return withRole(role).stream().map(Member::address).toList();
  }

  /** The directory's members, as {@code --directory} takes them. */
  String directory() {
    return addresses(Role.DIRECTORY).stream()
        .map(Address::toString)
        .collect(Collectors.joining(","));
  }

  List<String> blobEndpoints() {
    return addresses(Role.BLOB).stream()
        .map(address -> S3Settings.OWN_SCHEME + "://" + address)
        .toList();
  }

  /** Adds a member, named for its role and how many have it already. */
  private Layout plus(Role role, List<Integer> ports) {
    List<Member> all = new ArrayList<>(members);
    all.add(new Member(role + "-" + withRole(role).size(), role, ports));
    all.sort(Comparator.comparing(Member::role));
    return new Layout(format, partitions, foundingNodes, tuning, all);
  }

  Layout tuned(Map<String, String> changes) {
    Map<String, String> all = new TreeMap<>(tuning);
    all.putAll(changes);
    return new Layout(format, partitions, foundingNodes, all, members);
  }

  /** For a cluster that has its own settings, so that its nodes need no flags for them. */
  Layout withoutFirstSettings() {
    Map<String, String> rest = new TreeMap<>(tuning);
    rest.remove(Tuning.ERASE_WITHIN);
    rest.remove(Tuning.HISTORY);
    return new Layout(format, partitions, foundingNodes, rest, members);
  }

  private boolean uses(int port) {
    return members.stream().anyMatch(member -> member.ports().contains(port));
  }
}
