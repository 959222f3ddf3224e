/** Schema commands and changes of expiry: their checks, their builds and their commit. */
package keystone.proxy.schema;
