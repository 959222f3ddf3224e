package keystone.bench.workload;

import java.util.List;
import java.util.Locale;

/** A kind of request. Its parameters are integers, and so is every column of its answer. */
public enum Operation {
  SHARED_DEVICES("id"),
  TOP_PAYEES("id since"),
  REACH("id"),
  RINGS("id"),
  RECENT_SHARED_DEVICES("id since"),
  RECENT_REACH("id since"),
  RECENT_RINGS("id since"),
  ADD_TRANSFER("id payee ts amount"),
  USE_DEVICE("id device ts"),
  SET_RISK("id risk"),
  DELETE_TRANSFER("id payee ts"),
  SET_FLAGGED("id flagged"),
  /** Only Keystone has it, so it stays last. */
  EXPIRE("before");

  public static final int MAX_PARAMETERS = 4;
  public static final List<Operation> ALL = List.of(values());
  public static final List<Operation> TRAVERSALS =
      List.of(SHARED_DEVICES, TOP_PAYEES, REACH, RINGS);

  private final String parameters;

  Operation(String parameters) {
    this.parameters = parameters;
  }

  /** The parameters' names, in the order in which a schedule holds their values. */
  public List<String> parameters() {
    return List.of(parameters.split(" ", -1));
  }

  public boolean writes() {
    return compareTo(ADD_TRANSFER) >= 0;
  }

  /** The name in statement files and reports. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns this traversal with every hop limited to edges since a given time. */
  public Operation windowed() {
    return switch (this) {
      case SHARED_DEVICES -> RECENT_SHARED_DEVICES;
      case REACH -> RECENT_REACH;
      case RINGS -> RECENT_RINGS;
      default -> this;
    };
  }
}
