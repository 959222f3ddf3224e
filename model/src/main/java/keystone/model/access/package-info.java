/** Roles, privileges and identity providers, as the catalog stores them. */
package keystone.model.access;
