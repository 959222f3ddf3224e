package keystone.directory.consensus;

/** What this machine's host has lately withheld of its processor time (T14). Any thread may ask. */
public interface HostSteal {
  /** On real hardware. */
  HostSteal NONE =
      new HostSteal() {
        @Override
        public int sufferedPercent() {
          return 0;
        }

        @Override
        public int expectedPercent() {
          return 0;
        }
      };

  /** As a share of what it needed, or of one core if that is more: idle, it delays nobody. */
  int sufferedPercent();

  /** As a share of what it needed, however little. It would lose that share of a leader's needs. */
  int expectedPercent();
}
