/** The jars and data sets that a deployment names, found and loaded. */
package dev.twinlane.engine.artifact;
