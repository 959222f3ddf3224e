package keystone.proxy.read;

import keystone.proxy.cluster.Snapshot;

/**
 * A transaction's first statement that runs at the newest version known, V, while its own version R
 * is on its way. A speculative read (T7) and a speculative write (W11) differ in what validates
 * them. A step that fails throws {@link Unconfirmed}, and the statement runs again at R.
 *
 * <pre>
 * From           To             A read, when                        A write, when
 * WAITING        VERSION_KNOWN  R has come, with V's catalog        never
 * WAITING        VALIDATED      the same, and nothing had been read never
 * WAITING        VALID_ALONE    never                               it is prepared, and R has V's catalog
 * VERSION_KNOWN  VALID_ALONE    no answer has changed since V       never
 * either of them VALIDATED      its reads are the same at R         never
 * </pre>
 */
public abstract class Speculation {
  private final Snapshot known;
  private State state = State.WAITING;

  /** A speculation only ever moves down this list. */
  public enum State {
    /** It may lack acknowledged writes. Nothing may leave the proxy, or last. */
    WAITING,
    /** New reads are at R, but the earlier ones are still in doubt. */
    VERSION_KNOWN,
    /** The client may have this statement's result, but no other may build on it. */
    VALID_ALONE,
    /** It is as if it had waited for R. */
    VALIDATED
  }

  protected Speculation(Snapshot known) {
    this.known = known;
  }

  /** V. */
  public final Snapshot known() {
    return known;
  }

  public final State state() {
    return state;
  }

  /**
   * Waits until it is at least {@link State#VALID_ALONE}, and returns the version of its result.
   */
  public abstract long validateAlone();

  /** Waits until it is {@link State#VALIDATED}. That may cost a round trip more. */
  public abstract void validate();

  /** Whether {@link #validateAlone} may yet cost less than {@link #validate}. */
  public abstract boolean mayStandAlone();

  /** Takes whatever step needs no wait. */
  public void poll() {}

  protected final void enter(State next) {
    state = next;
  }
}
