/** The links between a worker and its log node. */
package dev.twinlane.node.link;
