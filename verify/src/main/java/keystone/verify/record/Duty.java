package keystone.verify.record;

/**
 * About rotas, which only serializable transactions use. Each shift has three of its own, which
 * begin absent.
 */
public sealed interface Duty extends Operation {
  int PER_SHIFT = 24;
  int ROTAS = 3;

  int shift();

  /** How the duties of a rota are found. */
  enum Listing {
    HOP,
    VALUE,
    RANGE,
    EDGE_SCAN,
    KEYS,
    /** From the rota's own row, which only the even ones keep. */
    ROW
  }

  /** Lists the duties of one rota, and adds one to a rota. That stores what was listed. */
  record AddDuty(int serial, int from, int to, Listing listing, boolean inSteps) implements Duty {
    @Override
    public int shift() {
      return serial / PER_SHIFT;
    }
  }

  /** Gives a row for each duty: its serial, its rota, the rota that it listed, and that list. */
  record InspectShift(int shift) implements Duty {}
}
