/** A proxy's background jobs. */
package keystone.proxy.upkeep;
