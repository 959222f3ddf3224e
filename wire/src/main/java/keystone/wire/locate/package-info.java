/**
 * The messages by which locators gather the values of indexes, and are asked for them (N1 to N6).
 */
package keystone.wire.locate;
