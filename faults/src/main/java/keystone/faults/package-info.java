/**
 * Makes one running server slow, from outside and without privileges. The servers have no code for
 * it, so it works on any release.
 */
package keystone.faults;
