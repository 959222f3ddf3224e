/** Counts the packets of a wide cluster, and times the waits that they cause. */
package keystone.sim.width;
