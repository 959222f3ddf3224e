/**
 * A client's transactions: their statements, their replays and their commit. Nothing here knows
 * Bolt or a socket.
 */
package keystone.proxy.transaction;
