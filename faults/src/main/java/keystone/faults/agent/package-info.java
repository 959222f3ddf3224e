/** The code that runs inside the slowed process, between it and its sockets and files. */
package keystone.faults.agent;
