/** Why a transaction must run again, and when it does. */
package keystone.proxy.retry;
