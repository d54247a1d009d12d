/** Explains and lists past orders, from a running cluster or from its files. */
package dev.twinlane.admin.audit;
