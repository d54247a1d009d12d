/** Deploys and changes strategies, one or many at a time. */
package dev.twinlane.admin.fleet;
