package keystone.sim.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import keystone.sim.cluster.Machine;
import keystone.simkit.SimNetwork;
import keystone.simkit.SimNetwork.Uplink;

/**
 * The ways in which one machine can be slow while it loses nothing and is never silent for long.
 */
public enum Slowness {
  /** All that it sends is 60 ms late. */
  LATE,
  /** It loses 2% of the packets that it sends. */
  LOSSY,
  /** Its disk does 150 operations a second, of which a sync takes nine. */
  SLOW_DISK,
  /** Its process stands still for 60 ms in every 80. */
  STUTTER;

  private static final long DELAY_NANOS = MILLISECONDS.toNanos(60);
  private static final long RUNNING_NANOS = MILLISECONDS.toNanos(20);
  private static final double PACKET_LOSS = 0.02;

  public void begin(Machine machine, SimNetwork network) {
    switch (this) {
      case LATE -> network.setUplink(machine.name(), new Uplink(DELAY_NANOS, 0));
      case LOSSY -> network.setUplink(machine.name(), new Uplink(0, PACKET_LOSS));
      case SLOW_DISK -> machine.setSyncNanos(DELAY_NANOS);
      case STUTTER -> machine.stutter(DELAY_NANOS, RUNNING_NANOS);
    }
  }

  public void end(Machine machine, SimNetwork network) {
    switch (this) {
      case LATE, LOSSY -> network.setUplink(machine.name(), Uplink.SOUND);
      case SLOW_DISK -> machine.setSyncNanos(0);
      case STUTTER -> machine.stopStuttering();
    }
  }
}
