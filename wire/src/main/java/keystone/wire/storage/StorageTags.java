package keystone.wire.storage;

/** The tags of the messages that storage nodes send and take. */
public final class StorageTags {
  // Between a proxy and either address of a node.
  public static final int READ = 64;
  public static final int READ_REPLY = 65;
  public static final int CANCEL_READ = 66;
  public static final int WARMING = 67;
  public static final int SET_ASIDE = 68;
  public static final int BUSY = 69;

  // Between a proxy and a primary.
  public static final int PREPARE = 72;
  public static final int PREPARE_REPLY = 73;
  public static final int OUTCOME = 74;
  public static final int OUTCOME_REPLY = 75;
  public static final int RELAYED = 79;

  // Between a primary and its other replicas.
  public static final int APPEND = 80;
  public static final int APPEND_REPLY = 81;
  public static final int JOIN_OFFER = 82;
  public static final int JOIN_REPLY = 83;
  public static final int IMAGE_CHUNK = 84;
  public static final int IMAGE_REPLY = 85;
  public static final int HOT_DATA = 100;
  public static final int HOT_DATA_REPLY = 101;

  // Between an operator's tool and a node.
  public static final int NODE_STATUS = 96;
  public static final int NODE_STATUS_REPLY = 97;
  public static final int COPY_STATES = 110;
  public static final int COPY_STATES_REPLY = 111;

  public static final int PINNED_MANIFESTS = 104;
  public static final int PINNED_MANIFESTS_REPLY = 105;
  public static final int ERASE = 106;
  public static final int ERASE_REPLY = 107;

  // Between the nodes that write the archive.
  public static final int READ_CHANGES = 120;
  public static final int CHANGES_REPLY = 121;
  public static final int SHARD_ORDER = 122;
  public static final int SHARD_REPLY = 123;
  public static final int READ_ENDS = 118;
  public static final int ENDS_REPLY = 119;

  // To and from locators.
  public static final int LOCATE = 88;
  public static final int LOCATE_REPLY = 89;
  public static final int REFRESH = 90;
  public static final int REFRESH_DONE = 91;
  public static final int READ_VALUES = 92;
  public static final int VALUES_REPLY = 93;
  // Between a proxy that serves the change feed and the read address of a node.
  public static final int READ_ARCHIVE = 124;
  public static final int ARCHIVE_REPLY = 125;

  // Between the command that rebuilds a lost partition and its node.
  public static final int REBUILT_COPY = 126;
  public static final int REBUILT_COPY_REPLY = 127;

  // Between proxies, by way of nodes.
  public static final int FILTER_POLL = 86;
  public static final int FILTER_POLL_REPLY = 87;
  public static final int FILTER_PIECE = 94;

  private StorageTags() {}
}
