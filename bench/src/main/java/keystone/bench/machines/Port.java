package keystone.bench.machines;

/** The ports of a machine, which are numbered in this order from the plan's first. */
enum Port {
  DIRECTORY,
  WRITES,
  READS,
  BOLT,
  BLOBS,
  MEETING,
  ECHO,
  FIRST_USER,
  BLOB_MONITOR,
  DIRECTORY_MONITOR,
  STORAGE_MONITOR,
  PROXY_MONITOR;

  static Port monitorOf(Role server) {
    return valueOf(server.name() + "_MONITOR");
  }
}
