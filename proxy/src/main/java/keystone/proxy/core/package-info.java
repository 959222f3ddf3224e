/** Wires a proxy together, without its sockets and threads, and takes it out of service. */
package keystone.proxy.core;
