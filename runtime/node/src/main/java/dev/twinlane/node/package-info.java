/** The log node and the worker. */
package dev.twinlane.node;
