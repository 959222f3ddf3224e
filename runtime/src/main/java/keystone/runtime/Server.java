package keystone.runtime;

/** A role that runs on real threads and sockets. */
public interface Server extends AutoCloseable {
  /**
   * Passes its work to its peers, so that closing it is then noticed by no client. It blocks. Only
   * a member of the directory, whose peers may need it for a quorum, does not give up within half a
   * minute. Closing without it is safe, and is only a crash.
   */
  void handOver();
}
