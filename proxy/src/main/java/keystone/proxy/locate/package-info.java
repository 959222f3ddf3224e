/** What a proxy knows of values that locators have yet to gather, and how it keeps that little. */
package keystone.proxy.locate;
