CREATE TABLE `growers` (
	`id` integer PRIMARY KEY AUTOINCREMENT NOT NULL,
	`name` text
);
--> statement-breakpoint
CREATE TABLE `crops` (
	`name` text PRIMARY KEY NOT NULL,
	`grower` integer NOT NULL,
	`kilos` integer NOT NULL,
	FOREIGN KEY (`grower`) REFERENCES `growers`(`id`) ON UPDATE no action ON DELETE cascade
);
--> statement-breakpoint
INSERT INTO `growers` (`name`) VALUES ('Ada');--> statement-breakpoint
INSERT INTO `crops` VALUES ('plums', 1, 10);
