/** What clients do to the database and not to its graph: signing in, and administrative calls. */
package keystone.proxy.management;
